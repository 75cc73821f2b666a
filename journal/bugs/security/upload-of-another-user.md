# A publisher could supply the bytes of another user's snapshot

**Found by** a model that read the code; reproduced in a unit test.

**Cause.** The kind is checked when an upload begins. Writing, finishing and aborting needed only `snapshot` and the upload's id, which is an entry's index.

**Fix.** The node puts the authenticated actor into these requests, and the leader refuses another user than the one who began the upload.

**Test.** `AccessControlTest.deniesRequestsForUploadOfAnotherUser`.
