package node

import _ "github.com/dovetail-clearing/dovetail/internal/validator/timerslack" // It takes effect before main.
