//! The rules of staged writes that can be switched off. Each comment says what happens instead.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The pointer is appended once two holders have the staged object.
    StageOnThree,
    /// A successor goes on from the highest birth in the log.
    BirthsAreUnique,
    /// The horizon passes writes that are still being staged.
    HorizonCoversOpenWrites,
    /// The horizon passes pointers that were appended during the write-back.
    HorizonCoversLaterRecords,
    /// Staged objects are freed as soon as their write-back begins.
    FreeAfterCheckpoint,
    /// A holder may crash having emptied the source and not yet filled the object.
    PromotionIsAtomic,
    /// A holder that lacks the source acknowledges the merge all the same.
    MissingSourceRefused,
    /// A successor looks only in the staged object.
    SuccessorLooksInObject,
    /// A successor asks only the homes.
    SuccessorAsksStandIns,
    /// A surplus staged object is dropped once two homes have it.
    DropNeedsAllHomes,
}
