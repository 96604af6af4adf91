# A local PostgreSQL server restarted before its last process had exited

Found by a test that failed once on a busy machine.

**How it showed.** A start right after `ServerProcess.kill` failed with "pre-existing shared memory block is still in use".

**Cause.** The kill waited until no process had a command. Linux clears that before it detaches the process's memory.

**Fix.** It waits until each process is a zombie or gone.

**Test.** `ForeignChangesTest.postgresRefusesToMakeATableUnloggedWhileTheNodesAreStopped` kills and starts a server, but cannot force the race.

**Cost.** None.
