//! The sections that a step has read, and the form in which [`Regroup`] passes them on.
//!
//! A regrouped object has one section for each section of its band. That holds the sources' sections
//! of that number end to end, each after its source's position and its length. Empty ones are left out.
//!
//! [`Regroup`]: rotamax_wire::Regroup

use std::{collections::BTreeMap, ops::Range};

use rotamax_base::{Buffer, Error, Result};
use rotamax_ingest::sections::SectionWriter;

/// The most that a position and a length take in a regrouped object.
const HEADER_BYTES: usize = 10;

/// Where one section of one source lies.
#[derive(Clone, Copy, Default)]
struct Cell {
    buffer: u32,
    bytes: u32,
    start: usize,
}

/// Some consecutive sections of every source.
pub(super) struct Gathered {
    /// There is one buffer for each node that has sent sections.
    buffers: Vec<Buffer>,
    /// The sources' positions, in order.
    positions: Vec<u32>,
    sections: usize,
    /// All the sections of the first source, then those of the second, and so on.
    cells: Vec<Cell>,
}

impl Gathered {
    /// Each buffer comes with the positions of the sources whose sections it has end to end. `offsets`
    /// says where those sections start and end in the source at each position.
    pub fn new(
        buffers: Vec<(Buffer, Vec<u32>)>,
        offsets: &BTreeMap<u32, Vec<u64>>,
        sections: usize,
    ) -> Self {
        let positions = Vec::from_iter(offsets.keys().copied());
        let mut cells = vec![Cell::default(); positions.len() * sections];
        for (buffer, (_, its_positions)) in (0..).zip(&buffers) {
            let mut start = 0;
            for position in its_positions {
                let first = positions.partition_point(|it| it < position) * sections;
                for (cell, ends) in cells[first..].iter_mut().zip(offsets[position].windows(2)) {
                    *cell = Cell { buffer, bytes: (ends[1] - ends[0]) as u32, start };
                    start += cell.bytes as usize;
                }
            }
        }
        Self { buffers: buffers.into_iter().map(|it| it.0).collect(), positions, sections, cells }
    }

    fn bytes_of(&self, cell: &Cell) -> &[u8] {
        &self.buffers[cell.buffer as usize][cell.start..][..cell.bytes as usize]
    }

    /// Returns one section of every source, in order. `place` counts among the sections that were
    /// gathered.
    pub fn sections(&self, place: usize) -> impl Iterator<Item = &[u8]> {
        self.cells.iter().skip(place).step_by(self.sections).map(|cell| self.bytes_of(cell))
    }

    /// Returns all the gathered sections of each source, in order.
    pub fn by_source(&self) -> Vec<Vec<&[u8]>> {
        let sources = self.cells.chunks(self.sections);
        sources.map(|cells| cells.iter().map(|cell| self.bytes_of(cell)).collect()).collect()
    }

    /// Returns one object that has all the sections.
    pub fn regrouped(&self) -> Vec<u8> {
        let filled = self.cells.iter().filter(|cell| cell.bytes > 0);
        let bytes = filled.map(|cell| HEADER_BYTES + cell.bytes as usize).sum();
        let mut object = SectionWriter::new(self.sections as u32, bytes);
        for place in 0..self.sections {
            let joined = object.section(place as u32);
            let sections = self.positions.iter().zip(self.sections(place));
            for (position, section) in sections.filter(|(_, section)| !section.is_empty()) {
                let (header, room) = ((position, section.len() as u32), &mut [0; HEADER_BYTES]);
                joined.extend_from_slice(postcard::to_slice(&header, room).expect("there is room"));
                joined.extend_from_slice(section);
            }
        }
        object.finish()
    }

    /// Turns the sections of regrouped objects into those of their sources, which have these positions.
    pub fn ungrouped(self, positions: Range<u32>) -> Result<Self> {
        let damaged = || Error::damaged("an object that ingest has regrouped is damaged");
        let mut cells = vec![Cell::default(); positions.len() * self.sections];
        for (place, joined) in (0..self.sections).cycle().zip(&self.cells) {
            let (mut rest, end) = (self.bytes_of(joined), joined.start + joined.bytes as usize);
            while !rest.is_empty() {
                let ((position, bytes), after): ((u32, u32), _) =
                    postcard::take_from_bytes(rest).map_err(|_| damaged())?;
                let source = position.wrapping_sub(positions.start) as usize;
                *cells.get_mut(source * self.sections + place).ok_or_else(damaged)? =
                    Cell { buffer: joined.buffer, bytes, start: end - after.len() };
                rest = after.get(bytes as usize..).ok_or_else(damaged)?;
            }
        }
        Ok(Self { positions: positions.collect(), cells, ..self })
    }
}

#[cfg(test)]
mod tests {
    use rotamax_ingest::sections::{index_range, join, read_offsets};

    use super::*;

    /// Reads these sections of each object, as if each were on a node of its own.
    fn gather(objects: &[(u32, Vec<u8>)], sections: Range<u32>) -> Gathered {
        let (mut buffers, mut offsets) = (Vec::new(), BTreeMap::new());
        for (position, object) in objects {
            let part = |range: Range<u64>| &object[range.start as usize..range.end as usize];
            let ends = read_offsets(part(index_range(sections.clone()))).unwrap();
            buffers.push((Buffer::copy_of(part(ends[0]..ends[sections.len()])), vec![*position]));
            offsets.insert(*position, ends);
        }
        Gathered::new(buffers, &offsets, sections.len())
    }

    #[test]
    fn regrouped_sections_are_read_as_their_sources_would_be() {
        let source = |position: u32| {
            let section = |number: u32| {
                vec![(position + number) as u8; (position * number % 3 * 150) as usize]
            };
            (position, join((0..5).map(section).collect()))
        };
        let groups = [[4, 0, 3], [1, 5, 2]].map(|positions| positions.map(source));
        let regrouped =
            Vec::from_iter((0..).zip(groups.iter().map(|it| gather(it, 1..5).regrouped())));
        let through_groups = gather(&regrouped, 1..4).ungrouped(0..6).unwrap();
        assert_eq!(through_groups.by_source(), gather(&groups.concat(), 2..5).by_source());
        assert!(gather(&regrouped, 1..4).ungrouped(0..5).is_err());
    }
}
