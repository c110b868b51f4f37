//! Uses the C interface from several threads of Rust: main CLIENT_CONFIG NEW_PATH.

use std::ffi::{c_char, c_void, CStr, CString};
use std::{env, mem, ptr, slice, thread};

const EXISTS: i32 = 2;
const FIELD_SIZE: u32 = 1 << 0;
const FIELD_LOCATIONS: u32 = 1 << 3;

#[repr(C)]
struct Error {
    code: i32,
    message: *const c_char,
}

#[repr(C)]
struct Location {
    server: u32,
    object: u64,
}

#[repr(C)]
struct Fields {
    mask: u32,
    mode: u32,
    uid: u32,
    gid: u32,
    size: u64,
    mtime_ns: i64,
    version: u64,
    locations: *const Location,
    location_count: usize,
    link_target: *const c_char,
    layout: u32,
    stripe_bytes: u64,
    user_attributes: *const c_void,
    user_attribute_count: usize,
}

#[repr(C)]
struct Entry {
    id: u64,
    name: *const c_char,
    is_directory: u8,
    is_shared: u8,
    fields: Fields,
}

#[repr(transparent)]
#[derive(Clone, Copy)]
struct Client(*mut c_void);
unsafe impl Sync for Client {}

extern "C" {
    fn ridgeway_open(config_path: *const c_char, timeout_s: f64, client: *mut Client) -> *mut Error;
    fn ridgeway_create(client: Client, path: *const c_char, fields: *const Fields, flags: u32,
                       entry: *mut *mut Entry) -> *mut Error;
    fn ridgeway_lookup(client: Client, path: *const c_char, entry: *mut *mut Entry) -> *mut Error;
    fn ridgeway_close(client: Client);
    fn ridgeway_free_error(error: *mut Error);
    fn ridgeway_free_entry(entry: *mut Entry);
}

unsafe fn take_result(error: *mut Error) -> Result<(), (i32, CString)> {
    let Some(details) = error.as_ref() else { return Ok(()) };
    let result = Err((details.code, CStr::from_ptr(details.message).to_owned()));
    ridgeway_free_error(error);
    result
}

fn create_file(client: &Client, path: &CStr) -> Result<(), (i32, CString)> {
    let location = Location { server: 17, object: 991 };
    unsafe {
        let fields = Fields {
            mask: FIELD_SIZE | FIELD_LOCATIONS,
            size: 5,
            locations: &location,
            location_count: 1,
            ..mem::zeroed()
        };
        take_result(ridgeway_create(*client, path.as_ptr(), &fields, 0, ptr::null_mut()))
    }
}

fn main() {
    let arguments: Vec<CString> = env::args().map(|text| CString::new(text).unwrap()).collect();
    let path = &arguments[2];
    let mut client = Client(ptr::null_mut());
    unsafe { take_result(ridgeway_open(arguments[1].as_ptr(), 60.0, &mut client)).unwrap() };

    let errors: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..4).map(|_| scope.spawn(|| create_file(&client, path))).collect();
        threads.into_iter().filter_map(|thread| thread.join().unwrap().err()).collect()
    });
    assert!(errors.len() == 3 && errors.iter().all(|(code, _)| *code == EXISTS), "{errors:?}");

    unsafe {
        let mut entry = ptr::null_mut();
        take_result(ridgeway_lookup(client, path.as_ptr(), &mut entry)).unwrap();
        let fields = &(*entry).fields;
        for location in slice::from_raw_parts(fields.locations, fields.location_count) {
            println!("{}:{}", location.server, location.object);
        }
        ridgeway_free_entry(entry);
        ridgeway_close(client);
    }
}
