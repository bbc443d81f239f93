//! The words with which people name a column of labels or of texts.
//!
//! `category<TAB>title` and `garden<TAB>rake` have one shape, and either may start a file whose other rows
//! never have that label. Only the words' meanings tell the header from the row.

const OF_LABELS: &str = "label labels class classes category categories subcategory target tag tags topic \
    type intent sentiment genre department taxonomy kategorie klasse warengruppe catégorie categorie \
    classe étiquette categoría categoria clase etiqueta";
const OF_TEXTS: &str = "text texts title name description desc content body sentence message comment review \
    query question utterance document headline subject summary tweet wording titel beschreibung bezeichnung \
    texte titre nom libellé texto título nombre descripción descrição testo titolo nome descrizione";

/// Counts how many of a line's two fields have a word that usually names such a column.
pub(super) fn fields_with_names(label: &[u8], text: &[u8]) -> usize {
    let has_name = |&(field, names): &(&[u8], &str)| {
        let field = String::from_utf8_lossy(field);
        let mut letters = field.chars().peekable();
        let mut spaced = String::new();
        while let Some(letter) = letters.next() {
            spaced.extend(letter.to_lowercase());
            if letter.is_lowercase() && letters.peek().is_some_and(|next| next.is_uppercase()) {
                spaced.push(' ');
            }
        }
        spaced
            .split(|it: char| !it.is_alphabetic())
            .any(|word| names.split(' ').any(|it| it == word))
    };
    [(label, OF_LABELS), (text, OF_TEXTS)].iter().filter(|it| has_name(it)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_found_however_its_words_are_joined() {
        for (label, text, names) in [
            ("category", "title", 2),
            ("productCategory", "item_name", 2),
            ("CATÉGORIE", "Wording (short)", 2),
            ("aisle", "product title", 1),
            ("classics", "textile rake", 0),
            ("", "", 0),
        ] {
            assert_eq!(fields_with_names(label.as_bytes(), text.as_bytes()), names, "{label}");
        }
    }
}
