//! Flow control on nodes with limited disks and links.

mod comparison;
mod hazards;
mod limits;
mod load;
mod overload;
mod slow_member;
mod splitting;
