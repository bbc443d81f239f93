//! A warm start's work on a node: matching the parent model to the new job, and making the class
//! blocks of epoch 0. It has one page of a catalogue, or one block of each model, in memory at a time.

use std::sync::Arc;

use futures::{StreamExt, stream};
use rotamax_algorithm::{ClassBlock, ParentBlock, Schedule};
use rotamax_base::{Buffer, Error};
use rotamax_data::{CatalogueHeader, FeatureMatcher};
use rotamax_model::Inheritance;
use rotamax_planner::PAGES_AT_ONCE;
use rotamax_wire::{Failure, FencingToken, Inherit, Located, Object, ParentModel};

use crate::{Node, memory::MemoryPermit};

/// What making any block needs. It carries the memory permit to whichever thread is doing the work.
struct Inheriting {
    schedule: Schedule,
    inheritance: Inheritance,
    permit: MemoryPermit,
}

impl Node {
    /// Describes the parent's class blocks for the child's [`Schedule::new`].
    pub(crate) async fn parent_blocks(
        &self,
        parent: &ParentModel,
        permit: &mut MemoryPermit,
    ) -> Result<Vec<ParentBlock>, Failure> {
        let (inheritance, _) = self.match_classes(parent, permit).await?;
        // A schedule takes a few times its stored size once it is read, and so does the result.
        let held_bytes = inheritance.memory_bytes() as u64 + 4 * parent.schedule.object.bytes;
        // All blocks have the same calibration, so the smallest one is read to find it.
        let smallest = parent.blocks.iter().min_by_key(|block| block.object.bytes);
        let smallest = smallest.ok_or_else(|| Error::damaged("the parent has no class blocks"))?;
        permit.grow_to(held_bytes + smallest.object.bytes)?;
        let calibration = ClassBlock::from_buffer(self.fetch(smallest).await?)?.calibration();
        let schedule = self.fetch(&parent.schedule).await?;
        let sizes = Vec::from_iter(parent.blocks.iter().map(|block| block.object.bytes));
        let describe = move || {
            let schedule = Schedule::from_bytes(&schedule)?;
            if schedule.layout().class_blocks() as usize != sizes.len() {
                return Err(Error::damaged("the parent's class blocks do not match its schedule"));
            }
            let block = |(index, bytes)| {
                inheritance.parent_block(schedule.classes_of(index), bytes, calibration)
            };
            Ok((0..).zip(sizes).map(block).collect())
        };
        Ok(self.runtime.blocking(describe).await?)
    }

    /// Makes and saves the step's class blocks, and returns them in order.
    pub(crate) async fn inherit(
        &self,
        token: FencingToken,
        step: &Inherit,
        mut permit: MemoryPermit,
    ) -> Result<Vec<Object>, Failure> {
        let inheritance = self.match_parent(&step.parent, &mut permit).await?;
        let schedule = self.fetch(&step.schedule).await?;
        let schedule = self.runtime.blocking(move || Schedule::from_bytes(&schedule)).await?;
        let mut work = Inheriting { schedule, inheritance, permit };
        let mut saved = Vec::new();
        for class_block in step.class_blocks.clone() {
            let mut parent = None;
            if let Some(index) = work.schedule.parent_block(class_block) {
                let stored = &step.parent.blocks[index as usize];
                work.reserve(stored.object.bytes)?;
                parent = Some(self.fetch(stored).await?);
            }
            let make = move || work.make_block(class_block, parent).map(|block| (work, block));
            let block;
            (work, block) = self.runtime.blocking(make).await?;
            saved.push(self.save(Arc::new(block.into_buffer()), &step.to, token).await?);
        }
        Ok(saved)
    }

    /// Returns the headers of the child's catalogue and of the parent's too.
    async fn match_classes(
        &self,
        parent: &ParentModel,
        permit: &mut MemoryPermit,
    ) -> Result<(Inheritance, [CatalogueHeader; 2]), Failure> {
        permit.grow_to(parent.headers_bytes)?;
        let (Some(child), Some(parent)) =
            (parent.child_catalogue.first(), parent.catalogue.first())
        else {
            return Err(Error::bad_input("the parent model has no catalogue").into());
        };
        let (child, parent) = futures::try_join!(self.fetch(child), self.fetch(parent))?;
        let parse = move || -> Result<_, Failure> {
            let headers =
                [CatalogueHeader::from_bytes(&child)?, CatalogueHeader::from_bytes(&parent)?];
            Ok((Inheritance::of_classes(&headers[0], &headers[1])?, headers))
        };
        self.runtime.blocking(parse).await
    }

    /// Matches the classes, and then the features.
    async fn match_parent(
        &self,
        model: &ParentModel,
        permit: &mut MemoryPermit,
    ) -> Result<Inheritance, Failure> {
        let (classes, [child, parent]) = self.match_classes(model, permit).await?;
        let (child_pages, parent_pages) = (&model.child_catalogue[1..], &model.catalogue[1..]);
        let pages: Vec<&Located> = child_pages.iter().chain(parent_pages).collect();
        let page_bytes = pages.iter().map(|page| page.object.bytes).max().unwrap_or(0);
        let table_bytes =
            FeatureMatcher::most_memory_bytes(child.stats().shape, parent.stats().shape);
        permit.grow_to(model.headers_bytes + table_bytes + PAGES_AT_ONCE as u64 * page_bytes)?;

        let mut matcher = self.runtime.blocking(move || FeatureMatcher::new(child, parent)).await;
        let mut fetches = stream::iter(Vec::from_iter(pages.iter().map(|page| self.fetch(page))))
            .buffered(PAGES_AT_ONCE)
            .enumerate();
        while let Some((place, page)) = fetches.next().await {
            let (page, is_childs) = (page?, place < child_pages.len());
            let add = move || match is_childs {
                true => matcher.add_child_page(&page).map(|()| matcher),
                false => matcher.add_parent_page(&page).map(|()| matcher),
            };
            matcher = self.runtime.blocking(add).await?;
        }
        Ok(classes.with_features(self.runtime.blocking(move || matcher.finish()).await?))
    }
}

impl Inheriting {
    /// Makes sure of this much memory beside the schedule and the inheritance.
    fn reserve(&mut self, bytes: u64) -> Result<(), Failure> {
        let held = self.schedule.memory_bytes() + self.inheritance.memory_bytes();
        self.permit.grow_to(held as u64 + bytes)
    }

    fn make_block(&mut self, index: u32, parent: Option<Buffer>) -> Result<ClassBlock, Failure> {
        let Some(parent) = parent else { return Ok(self.schedule.initial_block(index)) };
        let (bytes, parent) = (parent.len() as u64, ClassBlock::from_buffer(parent)?);
        self.reserve(bytes + Inheritance::working_bytes(parent.features_used()))?;
        Ok(self.inheritance.inherit(&self.schedule, index, &parent)?)
    }
}
