# The OCI image

**Problem.** A firm that runs its validators in containers had no image. The build must need no daemon and no registry.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Base | None: the release's program, the libraries that `ldd` lists, and the certificate authorities | A published base needs a registry. A static program cannot load a PKCS #11 module |
| go-containerregistry | In the module `scripts/oci-image` | In the main module it would be outside the program too, but in the module graph of every user of `client` |
| Test | `scripts/check-image` unpacks the layer with `tar`, and runs the configured entry point as the configured user in new namespaces | Reading the image with the library that wrote it |

The digest depends on the commit, the Go and C compilers, and the build host's `libc6` and `ca-certificates`. No container runtime has run the image.
