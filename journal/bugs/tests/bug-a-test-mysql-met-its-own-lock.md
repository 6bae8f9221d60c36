# Bug: a test's MySQL met its own lock

`random_migrations_on_mysql_9` failed once, on a busy machine. It had killed MySQL, which then refused to start, saying that another process was using its socket. The process id that it named was the killed server's.

MySQL keeps that id in `socket.lock`, and takes the lock for stale only if the id is free. The machine's ids wrapped every few seconds, so we infer that another process or thread had taken it.

The test kit now removes the file before each start, when it knows that no server runs there. No test forces an id to be reused.
