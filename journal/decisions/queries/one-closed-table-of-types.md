# One closed table chooses each operator, and refuses the rest

It replaces the split in [Operators follow their columns' types](operators-follow-types.md).

## The problem

In 0.4.1 the binder (`rows/sorts.rs`) worked types out to choose operators. The review (`review/types.rs`) worked them out again, otherwise, and then matched dozens of patterns
that were known to go wrong. Whatever neither knew was allowed. Claims, JSON members and documents' fields had no type at all, and MongoDB's queries skipped the review.

So each new tester found more: a denial that missed a JSON number, `->` on a claim that let guests in, a JSON constant that lifted a mask, `"0" != 0`, and MongoDB's dates compared as text.
Once the random comparison drew claims, JSON, denials and selected values, 4,519 of 48,708 queries differed from the source on 0.4.1, leaving NULL's meaning aside.

## Options

| Option | Judgement |
| --- | --- |
| Add the finds to the list | Four rounds of that went 47, 21, 21 and 1 differences on the old draws, and said nothing of forms that nobody drew. |
| Keep both passes, and turn the review into a list of what is right | The two would still disagree: the review could allow a form for which the binder had no operator. |
| Compile with types, and store the typed plan | Right in the end, but it changes what is stored and every fingerprint. This pass is the part of it that can come first. |
| **One pass gives each node a type and a table entry. The binder reads the entry's operator, and the review its flaw.** | No fingerprint changes. A call with no row has a flaw by default. |

`typing/` knows nothing of queries or plans, and is generic over an expression's leaves. `table/refusals.rs` only words a refusal. If it lacks words for some pair, the pair is still refused.

Nodes have no types. One rule replaces the many `is_of_one_row` guards: an entry that needs another operator, or a conversion, is refused where a node would evaluate it.

## Right where that was cheap

A closed table that refused everything which the old list had only warned of would hold configs that are in service. So within one row the table converts:
a constant is written as the column's time or UUID is, `citext` is compared in lower case, `char(n)` without padding, and a JSON member as the source's text. 29 forms that the review's test had as errors or warnings now agree with Postgres.

`price > 100` on a `numeric` could be converted as easily. It stays refused, since on PowerSync Service it passes every row, and the refusal tells a migrating user so.

## A JSON member in a denial

`->>` gives 7 here and '7' in the source. Each side of a key is computed with no knowledge of the other, and definitions are shared by fingerprint.

| Option | Judgement |
| --- | --- |
| Always file a member as text | Every bucket that is keyed by a numeric member would be renamed, and numeric claims would stop matching. |
| Nodes look under both spellings of every key | It doubles the lookups of each denial by an integer, over-denies on MongoDB, and cannot get from 1.5 back to '1.50'. |
| Refuse, and name the cast | Exact, but it holds the usual way to write such a denial in Postgres. |
| **File the denial's own row under both spellings. Refuse a member on the outer side.** | Exact for text. The row has the member's real text at hand, and the twin filing existed for the collation C. |

A join of two members is refused even where it grants: 1 and 1.0 are one key here, and two texts in Postgres.

## Claims

Routes are compiled with no types, so `typing/claims.rs` goes by syntax. In each test that shuts users out, a claim's text counts as the number that it spells. An equality that grants stays exact,
since matching both spellings would double every user's buckets.

The first version was symmetric, and took a text column's '01' for a claim of 1. The operator now knows which side is the claim.

A denial already looked under both spellings of a claim, but only in its own keys. It missed a claim that came through an outer array, a tree, or a list of results.

## MongoDB's dates

A date is held as its synced text. A stand-in for every date would change each stored lookup row, so a date is told by its form, which always ends in `Z`.
The price is that a string in exactly that form counts as a date.

## Made blobs, quotients and the collation C

- Matching a field with `uuid_blob` is refused, and `hex` on both sides is named. That deleted the search for fields that meet a blob, a fit and an option. Granting would have been safe, but a config in service would have lost its rows of subtype 3 in silence.
- MySQL rounds a quotient of exact numbers by `div_precision_increment`. `a * 1.0 / b`, which 0.4.1 advised, is such a quotient too, so both are refused.
- Under the collation C, a config that cannot be fitted is refused, and one of 0.4.0 is fitted at the upgrade. Always fitting would also be Postgres's meaning, but an upgrade would then lift a denial by `lower(icu_column) = lower(claim)` for Émile.

## The upgrade

A table is compared with the source if its bound expressions have an operator that is new, which `depends_on_the_table_of_types` tells. If a tied key is among them, its readers are held meanwhile. A query that is now refused is held, as any fault is.

## What still differs

docs/types.md lists it. The two large kinds were chosen, and the random comparison counts them:

- **Selected values keep PowerSync's operators.** Converting them would change synced values that apps rely on, such as `CAST(2.7 AS integer)`. Conditions of a `CASE`, `nullif` and comparisons of text follow the table, since those can be masks. [That was later reversed](selected-values-follow-the-source.md).
- **An equality that grants is exact.** It can miss rows, and gets a warning. Refusing `citext = claim` or `member = column` would hold configs that are right for all of their data.

The binder does not know whether a denial lies within another. An order between two types counts as true for a denial's row, which is safe only under an odd number of denials, so under an even number the review asks for a cast.

On MySQL, `json_extract` gives JSON and `->>` its text, but both compile to one function with one fingerprint. A note in the query tells the review which was written, and `json_extract` is allowed only beside a number, a word, a column or a claim.
