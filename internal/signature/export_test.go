package signature

// ApplyHint is applyHint.
var ApplyHint = applyHint
