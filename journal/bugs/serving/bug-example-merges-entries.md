# The browser example merged two entries into one wrong row

**Found by** an independent test of the status page and the example in Chromium, by a model.

**How it showed.** While the page said "Opening…", typing "one", Enter, "two", Enter gave Postgres the single row "onetwo". An entry was lost
if the field was cleared or the page reloaded.

**Cause.** The field was the only store for an entry, and was read after the database had opened.

**Fix.** Submitting moves the entry to `localStorage` at once, under the id that its row will have. It is removed when the database has it,
and each load saves what is left. The id makes a second tab's attempt harmless.

**The first fix was too narrow.** Before the script had loaded only the button was off, so Enter did nothing, the text stayed, and the next
entry ran on from it. Now the field is off too. An inline script could take such entries, but it would repeat the saving for a wait that
only a first visit has.

**Cost.** Entries do not show in the list until the database opens, as before.

**Tests.** "entries that are typed while the example opens stay apart" and "the example takes no entry before its script has loaded", in `example.test.ts`.
