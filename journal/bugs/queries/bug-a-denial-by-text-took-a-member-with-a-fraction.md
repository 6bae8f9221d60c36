# A denial by a claim's text also took a member that has a fraction

- **Found by** the random comparison. It was one of the last two differences that nobody had traced. The other was [MySQL's grant by bytes](bug-mysql-grant-misses-another-case.md).
- **How it showed.** `NOT EXISTS (… doc ->> 'n' = auth.user_id())` denied the user `"1"` a row with the member 1.0, whose text is another.
- **Cause.** Such a member is also filed under its number, for a claim that is a number. A node looked there for text too, because release 0.4.1 filed the member 1 nowhere else.
- **Fix.** A fit says that the denial's members are all filed under their text. Then a claim that is text looks only under text.
- **Cost.** At the upgrade, the readers of such a denial wait for one comparison of its table.
- **Test.** `a_denial_by_text_spares_a_member_with_a_fraction_on_mysql`
