# Packages

**Part.** Keeping.

**Subject.** What `make dist` makes, and what a package does not do.

**Status.** Stands.

- **One package for all roles,** since there is one program. nfpm makes both kinds from one file. It is a Go tool in a module of its own, so the product's module does not depend on it. Compiling it takes 35 s of processor time.
- **It starts and restarts nothing.** Debian's habit is to restart at an upgrade, but unattended upgrades would then take ten servers out together.
- **The units' path is rewritten** from `/usr/local/bin` to `/usr/bin`. A bare name would do for both, but an old copy from an archive would then hide the package's.
- **The archive has the source,** which adds 4 MB to 25. The documents link to the journal, the vectors and the code, and a list of what they need would go stale. All 1,381 links of an unpacked archive led somewhere.

A test installs seven versions of the .deb in turn, in a root of its own. The .rpm has never been installed, and the scripts' calls of `systemctl` have never run.
`go install` was tried once by hand, from a module proxy in a folder.
