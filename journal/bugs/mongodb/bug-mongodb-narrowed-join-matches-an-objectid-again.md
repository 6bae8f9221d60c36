# On MongoDB, narrowing a join by a parameter makes a string match an ObjectId again

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Open.** No fix has been tried, and no test here shows it yet.

**Promise.** "As in `$lookup`, a string does not match another document's ObjectId" (docs/types.md, a23fa9de).

**Steps.** `members {who: "ann", crew: "65f0…a1"}` (a string), `docs {crew: ObjectId("65f0…a1")}`. Query: `… FROM docs WHERE crew = connection.parameter('crew') AND crew IN (SELECT crew FROM members WHERE who = auth.user_id())`. Ann sends that id as her parameter.

**Seen** (3 times, and in drawn data under `matches: source`). She gets the document. Without the first condition she does not, so an added `AND` that the client controls gives more rows. A claim does the same (`claim`).

**Cause** (inferred, not traced). The planner passes the equality on, so both the lookup and the bucket are keyed by the request's text. That is `Tag::Spelt`, and each is looked up in both spellings by itself (`Walk::other_granting_keys`). The two fields are never compared.

**Control.** `control` leaves the first condition out. **0.5.0** matches in both forms (K4; known, not rerun), so this is a gap in the fix.
