# A killed upload left its temporary file

**Found by** a model-run reading of the code.

**Fix.** Listings remember the temporary files that they pass, and the next write deletes those older than an hour. A
command that only reads deletes nothing. No sweep lists `decisions/`, whose files are small.

**Test.** `ObjectStoresTest.writeDeletesTheOldTemporaryFilesThatAListingHasShown`.
