# `read` sent escape sequences to the terminal

**Found by** an independent model-run test of the clients.

**How it showed.** Under `xargs`, a record rewrote the line on the screen.

**Cause.** `System.console()` is null if standard input is redirected.

**Fix.** Records are escaped whenever standard output is a character device other than `/dev/null`.

**Test.** The script that showed it, which needs a pseudo-terminal.
