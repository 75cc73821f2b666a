# A lack of descriptors halted a node in another locale

**Found by** an independent model-run test.

**Cause.** The JDK reports `EMFILE` only as the text of `strerror`, which the C library translates. The node compared it with the English text.

**Fix.** The node compares it with its own result of `strerror`, decoded in the locale's charset.

**Test.** The script `translated-emfile-halts-node`, in Russian and KOI8-R. It fails without the fix.
