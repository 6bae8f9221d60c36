# `erase --ids-from` said Done and kept the ids

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A list from Excel lost its first id to the byte order mark. One from `psql -t` or a quoted CSV lost all. The ids stayed on disk.

**Cause.** Each line was taken as it stood, and an id that matches nothing is no error, since its row may be long gone.

**Fix.** The mark is dropped. A padded or quoted line counts both as it stands and bare. Choosing one reading would miss an id that has spaces or quotes
of its own, and erasing one id too many costs at most a download.

**Cost.** Such lines count twice towards the 4 MiB of a run.

**Test.** `a_list_of_ids_is_read_as_tools_save_it`.
