# The checker copied a node that was still running

A fault test failed once on a busy machine, before its fault: `cp` could not find five of the store's files as it backed up a paused node.

The checker sent SIGSTOP and began to copy. But the other threads run on until the one that the kernel chose takes the signal, so a merge could still delete its inputs. `no_thread_of_a_node_runs_once_its_pause_has_been_waited_for` fails at once with the signal alone.
A backup now waits until the kernel reports the whole process as stopped. Trying the copy again would have hidden backups that no crash could leave.

A second reading found the wait sound: Linux reports a stop only once the last thread has stopped, and forgets it at SIGCONT. It also found the same mistake in two tests
of the archive, which copied a disk and an archive right after the signal. They now wait too.
