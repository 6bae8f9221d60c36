# Times were read otherwise than in Postgres

About 160 conditions ran on a node and in Postgres, over 400 random rows. These were accepted, and gave other rows:

| Condition | Cause | Fix |
| --- | --- | --- |
| `NOT CASE … THEN at > now() END`, `NOT coalesce(at > now(), …)`, `(at > now()) != true` | `NOT` takes NULL as false, and only a bare comparison was shielded from that | Whatever passes such a test's value on counts as one |
| `coalesce(now() BETWEEN a AND b, true)` | `AND` had made the NULL false. In a denial, that would fail open. | Where a test of times is used as a value, the operators above it have three values |
| `text::date`, `text::timestamp` | The text's offset was applied. Postgres drops it. | It is dropped. A `timestamptz` column arrives in UTC, so nothing changes for it. |
| `'2027-01-08 12:00' AT TIME ZONE z`, `at::date >= '2027-01-08 12:00'` | A constant's type came from its look | It comes from its place |
| `coalesce(local, at) AT TIME ZONE z` | Postgres converts both to one type first. Evaluation has no types. | Refused, with the cast to write |
| `upper(during) > now()` | This `upper` changes case, so no row passed | Refused, with `during ->> 'upper'` to write |

Two differences stay, and neither reads the clock. `NOT extract(epoch FROM at) > n` compares numbers, so it passes a NULL as the edition's `NOT` does.
`IS DISTINCT FROM` compares text, and `validate` warns of that.
