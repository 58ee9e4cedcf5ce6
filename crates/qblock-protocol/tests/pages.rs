//! Page selection, patching and checksums.

use proptest::prelude::proptest;
use qblock_protocol::{
    BlockIndex, BlockKey, LayerId, PAGE_BYTES, PAGES_PER_BLOCK, PageMask, Pages, VolumeId,
};

const KEY: BlockKey = BlockKey {
    volume_id: VolumeId::new(1),
    block_index: BlockIndex::new(35),
    layer_id: LayerId::new(3),
};

fn create_pages(bits: u16, first_value: u8) -> Pages {
    let mask = PageMask::from_bits(bits);
    Pages::new(
        KEY,
        mask,
        mask.iter().flat_map(|index| [first_value + index as u8; PAGE_BYTES]).collect(),
    )
}

fn get_value(pages: &Pages, index: usize) -> Option<u8> {
    pages.get_page(index).map(|page| page.data[0])
}

proptest! {
    #[test]
    fn selects_patched_pages_with_valid_checksums(base: u16, patch: u16, changed: u16, selection: u16) {
        let (base, patch) = (create_pages(base, 1), create_pages(patch, 101));
        let (changed, selection) = (PageMask::from_bits(changed), PageMask::from_bits(selection));

        let result = base.apply_patch(changed, &patch).select_pages(selection);

        assert_eq!(result.verify(KEY), Ok(()));
        for index in 0..PAGES_PER_BLOCK {
            let source = if changed.contains(index) { &patch } else { &base };
            assert_eq!(get_value(&result, index), get_value(source, index).filter(|_| selection.contains(index)));
        }
    }
}

#[test]
fn rejects_pages_of_another_layer() {
    assert!(create_pages(1, 1).verify(BlockKey { layer_id: LayerId::new(4), ..KEY }).is_err());
}

#[test]
fn rejects_encoding_whose_mask_disagrees_with_its_data() {
    let mut encoded = postcard::to_stdvec(&create_pages(1, 1)).unwrap();
    assert_eq!(postcard::from_bytes::<Pages>(&encoded), Ok(create_pages(1, 1)));

    encoded[0] = 3;

    assert!(postcard::from_bytes::<Pages>(&encoded).is_err());
}

#[test]
fn keeps_checksum_and_placement_of_stored_data() {
    let pages = create_pages(4, 1);
    assert_eq!((pages.checksums()[0], KEY.compute_group_id(65_536).get()), (2_314_213_273, 45_544));
    for (checksum, is_valid) in [(3_076_034_291, true), (3_076_034_290, false)] {
        let legacy = Pages::from_parts(pages.mask(), vec![checksum].into(), pages.data().clone());
        assert_eq!(legacy.unwrap().verify(KEY).is_ok(), is_valid, "checksum={checksum}");
    }
}
