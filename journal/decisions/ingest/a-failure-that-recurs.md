# A failure that recurs gets another remedy, and each fallback ends

Testers of 0.5.0 found three failures that were retried unchanged for ever, and three fallbacks that never ended. Nothing here was timed.

## Which failures climb

The first plan was one ladder for every lasting error: read the commit in order, then hand over the lead, then replace the slot. It was dropped, since most steps cannot mend most failures, and the last is
costly. A new slot does not give a role its grants, and another leader decodes the same bytes in the same way. So each kind has only the remedies that can work for it:

| Failure | Remedies |
| --- | --- |
| The stream makes no sense, to a connector or to ingest | A new stream, with no spool if the connector found the fault. A new slot at the third failure at one position. |
| An entry is too large | A new pipeline. A new slot at the third failure at one position, since the copy sees only a row's latest value, and the operator may have deleted the row. |
| A scratch file fails | The copy again, under a voter with over twice the room if there is one |
| An outage, a missing grant, a wait for `adopt` | None. They are never counted. |

A protocol error counts only if it comes from the stream. One from a login or a query says nothing about the position. With several sources, an oversized entry is not traced to its source, so each
source that has not moved in three attempts loses its slot.

## The few other changes of a huge commit

| Option | Verdict |
| --- | --- |
| Estimate their cost, and apply the commit in order if it is high | A row's cost depends on its links and groups, and is known only once it is written. |
| Fail, and read the commit in order the next time | Every tablet would wait for the failed attempt and then for the whole commit. |
| Apply them again from the start under the next leader | Wrong for a table with no key, whose rows are counted. |
| Pace them, and copy their tables if the session ends among them | Chosen. The bulk's tables are already copied in that case. |

## When to spool again

Only a new stream can spool. Postgres decodes from the slot's restart point, which may still be before the transaction that failed, and the cause may be a transaction that is still open.

| Option | Verdict |
| --- | --- |
| At once | Every tablet would wait while a transaction of 4 GB is decoded a third time. |
| Once the restart point has passed the failure | Exact, but one idle transaction would keep the spool off for as long as it is open. |
| After four times as long as the failure took to pass, doubling while failures keep coming, up to 5 minutes | Chosen. It needs no query, and after a costly transaction the restart point has usually moved. |

A failure of the spool ends the session, and so its copies. The stream is therefore not started again during a copy, which might otherwise never finish.
