//! Reads `synchronous_standby_names`, which Postgres has already found to be well formed.

#[derive(Debug, Default)]
pub(crate) struct StandbyNames {
    /// How many standbys a commit waits for.
    pub needed: usize,
    names: Vec<String>,
}

impl StandbyNames {
    /// It is a list of names, or `[FIRST | ANY] count (list)`. A name may be in double quotes.
    pub fn parse(setting: &str) -> Self {
        let (mut needed, mut names, mut word) = (1, Vec::new(), String::new());
        let (mut chars, mut is_quoted) = (setting.chars().chain([',']).peekable(), false);
        while let Some(char) = chars.next() {
            match char {
                '"' if is_quoted && chars.next_if_eq(&'"').is_some() => word.push('"'),
                '"' => is_quoted = !is_quoted,
                _ if is_quoted || !(char.is_ascii_whitespace() || "(),".contains(char)) => word.push(char),
                _ => {
                    names.extend(Some(std::mem::take(&mut word)).filter(|word| !word.is_empty()));
                    if char == '(' {
                        needed =
                            names.drain(..).next_back().and_then(|count| count.parse().ok()).unwrap_or(1);
                    }
                }
            }
        }
        Self { needed, names }
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// Whether any replication client counts as a standby, as we then would.
    pub fn has_wildcard(&self) -> bool {
        self.names.iter().any(|name| name == "*")
    }

    /// Whether a commit waits for every one of these standbys, if they are all that are connected.
    pub fn needs_all<'a>(&self, mut connected: impl ExactSizeIterator<Item = &'a str>) -> bool {
        connected.len() <= self.needed && connected.all(|name| self.matches(name))
    }

    pub fn matches(&self, application_name: &str) -> bool {
        self.has_wildcard() || self.names.iter().any(|name| name.eq_ignore_ascii_case(application_name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_the_setting_is_read() {
        for (setting, needed, names) in [
            ("", 1, &[][..]),
            ("a, 2", 1, &["a", "2"]),
            ("2(a,*)", 2, &["a", "*"]),
            (r#"ANY 3 ("db-1", "a ""(*)"", b")"#, 3, &["db-1", r#"a "(*)", b"#]),
            ("first 1 ( a )", 1, &["a"]),
        ] {
            let parsed = StandbyNames::parse(setting);
            assert_eq!(parsed.names, names);
            assert_eq!((parsed.needed, parsed.has_wildcard()), (needed, names.contains(&"*")));
        }
    }
}
