# A restore point that had lost its objects stayed in the archive

A store that fails over can lose its latest writes. The writer looks a point's objects up before and after it writes the point. If the loss came between the first lookup and the write, the second lookup noticed it and later points were sound, but the point itself stayed: it could not be restored, or it followed a gap in the numbers, and `archive verify` reported it for the whole retention. Two of eight world seeds of `ArchiveTest.storeThatHasLostItsLatestWritesGetsThemAgain` met that schedule.

The writer now deletes such a point, unless another leader has replaced or continued it. That leaves the state that a loss of the point too would have left. A leader that stops between the write and the second lookup still leaves the point.

Four of the same seeds showed a second fault: a location that was unmounted before the first point was confirmed stayed `starting`. It is now `behind` whenever a round cannot read the store. All of 24 seeds pass both tests.
