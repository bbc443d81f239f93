//! Turns the numbers of made-up words into letters.
//!
//! The commonest words of each kind are English, so that a reader can follow an example. The rest
//! are strings of syllables or part numbers.

use rotamax_kernel::mix;

use super::random::Random;

/// The top level of the taxonomy, each with the nouns of its largest families.
const DEPARTMENTS: [(&str, [&str; 8]); 12] = [
    ("Kitchen", ["Mug", "Kettle", "Skillet", "Grater", "Ladle", "Teapot", "Toaster", "Whisk"]),
    ("Garden", ["Hose", "Rake", "Planter", "Trowel", "Shovel", "Mower", "Hammock", "Sprinkler"]),
    ("Clothing", ["Jacket", "Shirt", "Sweater", "Skirt", "Glove", "Sock", "Coat", "Vest"]),
    ("Tools", ["Drill", "Hammer", "Saw", "Chisel", "Clamp", "Sander", "Ladder", "Spanner"]),
    ("Office", ["Pen", "Stapler", "Binder", "Notebook", "Marker", "Folder", "Ruler", "Easel"]),
    ("Furniture", ["Chair", "Table", "Desk", "Sofa", "Stool", "Cabinet", "Bed", "Dresser"]),
    ("Audio", ["Speaker", "Cable", "Radio", "Headset", "Mixer", "Tuner", "Amplifier", "Earbud"]),
    ("Sports", ["Helmet", "Racket", "Ball", "Paddle", "Skate", "Bicycle", "Net", "Dumbbell"]),
    ("Toys", ["Puzzle", "Doll", "Kite", "Robot", "Rattle", "Puppet", "Wagon", "Marble"]),
    ("Camping", ["Tent", "Lantern", "Stove", "Backpack", "Cooler", "Tarp", "Flask", "Cot"]),
    ("Bathroom", ["Towel", "Mirror", "Razor", "Faucet", "Comb", "Sponge", "Basin", "Robe"]),
    ("Pets", ["Collar", "Kennel", "Feeder", "Cage", "Aquarium", "Muzzle", "Bowl", "Crate"]),
];

/// The words that tell the classes of one family apart.
#[rustfmt::skip]
const QUALIFIERS: [&str; 32] = [
    "Enamel", "Steel", "Folding", "Travel", "Wooden", "Electric", "Vintage", "Outdoor",
    "Ceramic", "Cordless", "Leather", "Miniature", "Bamboo", "Heated", "Magnetic", "Copper",
    "Padded", "Digital", "Canvas", "Rubber", "Woven", "Glass", "Solar", "Inflatable",
    "Plastic", "Hanging", "Cotton", "Wireless", "Brass", "Insulated", "Painted", "Rolling",
];

#[rustfmt::skip]
const COMMON_WORDS: [&str; 48] = [
    "with", "for", "and", "Black", "Set", "Pack", "White", "of", "2", "Blue", "Large", "Red",
    "New", "Small", "Inch", "3", "Kit", "Green", "4", "Pro", "Classic", "12", "Grey", "Premium",
    "Piece", "6", "Medium", "Silver", "Deluxe", "10", "Pink", "Round", "Extra", "Light", "cm",
    "Brown", "Series", "Plus", "Soft", "Original", "24", "Yellow", "Long", "Compact", "Gift",
    "Clear", "Home", "Size",
];

const CONSONANTS: &[u8; 16] = b"bcdfghklmnprstvz";
const VOWELS: &[u8; 5] = b"aeiou";
const SYLLABLES: u64 = (CONSONANTS.len() * VOWELS.len()) as u64;
/// Words from this rank on are rare. A third of them are part numbers.
const FIRST_RARE_WORD: u64 = 1 << 14;

/// Appends the name of the department that a family belongs to.
pub fn push_department(text: &mut Vec<u8>, family: u64) {
    text.extend_from_slice(DEPARTMENTS[family as usize % DEPARTMENTS.len()].0.as_bytes());
}

/// Appends the noun that names a family's products. No two families have the same one.
pub fn push_noun(text: &mut Vec<u8>, family: u64) {
    let (_, nouns) = DEPARTMENTS[family as usize % DEPARTMENTS.len()];
    match nouns.get(family as usize / DEPARTMENTS.len()) {
        Some(noun) => text.extend_from_slice(noun.as_bytes()),
        None => push_syllables(text, family, "x"),
    }
}

/// Appends a qualifier. Different numbers give different words.
pub fn push_qualifier(text: &mut Vec<u8>, number: u64) {
    match QUALIFIERS.get(number as usize) {
        Some(word) => text.extend_from_slice(word.as_bytes()),
        None => push_syllables(text, number, "ish"),
    }
}

/// Appends the name of a brand.
pub fn push_brand(text: &mut Vec<u8>, number: u64) {
    push_syllables(text, number, "n");
}

/// Appends the word that has this rank by frequency.
pub fn push_word(text: &mut Vec<u8>, rank: u64) {
    if let Some(word) = COMMON_WORDS.get(rank as usize) {
        text.extend_from_slice(word.as_bytes());
    } else if rank < FIRST_RARE_WORD {
        push_syllables(text, rank, "");
    } else if rank.is_multiple_of(3) {
        push_part_number(text, rank);
    } else {
        push_syllables(text, mix(rank) % SYLLABLES.pow(4), ["", "l", "r", "s"][rank as usize % 4]);
    }
}

/// Drops, doubles or swaps one letter of the word that starts at `start` and ends the text.
pub fn misspell(text: &mut Vec<u8>, start: usize, random: &mut Random) {
    let length = text.len() - start;
    if length < 4 {
        return;
    }
    let at = start + 1 + random.below(length as u64 - 2) as usize;
    match random.below(3) {
        0 => drop(text.remove(at)),
        1 => text.insert(at, text[at]),
        _ => text.swap(at, at + 1),
    }
}

/// Appends `number` with a syllable for each digit in base 80, capitalised, and then `ending`.
fn push_syllables(text: &mut Vec<u8>, mut number: u64, ending: &str) {
    let start = text.len();
    loop {
        let syllable = (number % SYLLABLES) as usize;
        text.extend([CONSONANTS[syllable % CONSONANTS.len()], VOWELS[syllable % VOWELS.len()]]);
        number /= SYLLABLES;
        if number == 0 {
            break;
        }
    }
    text[start].make_ascii_uppercase();
    text.extend_from_slice(ending.as_bytes());
}

/// Appends two letters and up to six digits, such as `KT48213`.
fn push_part_number(text: &mut Vec<u8>, rank: u64) {
    let mut random = Random::new(rank);
    text.extend([b'A' + random.below(26) as u8, b'A' + random.below(26) as u8]);
    super::push_number(text, random.below(1_000_000));
}
