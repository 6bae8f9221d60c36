//! PostGIS geometries, which Postgres prints as hexadecimal EWKB, turned into WKT and GeoJSON.
//!
//! Any text column can be passed here, so counts are not trusted and nesting is limited.

use bucketsync_model::Value;

use super::encode::push_value;
use super::{Failure, scalar, text};

const MAX_NESTING: usize = 16;
const KINDS: [&str; 7] =
    ["Point", "LineString", "Polygon", "MultiPoint", "MultiLineString", "MultiPolygon", "GeometryCollection"];

pub struct Geometry {
    kind: &'static str,
    has_z: bool,
    has_m: bool,
    shape: Shape,
}

enum Shape {
    Position(Vec<f64>),
    List(Vec<Shape>),
    Collection(Vec<Geometry>),
}

pub fn parse(value: Value) -> Result<Geometry, Failure> {
    let bytes = match value {
        Value::Blob(blob) => Some(blob.into_owned()),
        _ => hex::decode(&*text::of(value)).ok(),
    };
    bytes
        .and_then(|bytes| Reader { bytes: &bytes, little_endian: true }.geometry(MAX_NESTING))
        .ok_or("the value is not a point, line, polygon or collection in EWKB")
}

struct Reader<'a> {
    bytes: &'a [u8],
    little_endian: bool,
}

impl Reader<'_> {
    fn big_endian<const N: usize>(&mut self) -> Option<[u8; N]> {
        let mut array: [u8; N] = self.bytes.split_off(..N)?.try_into().ok()?;
        if self.little_endian {
            array.reverse();
        }
        Some(array)
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..u32::from_be_bytes(self.big_endian()?)).map(|_| item(self)).collect()
    }

    /// Positions inside `depth` levels of lists.
    fn positions(&mut self, depth: u32, dimensions: usize) -> Option<Shape> {
        if depth > 0 {
            return self.list(|reader| reader.positions(depth - 1, dimensions)).map(Shape::List);
        }
        let position: Vec<_> =
            (0..dimensions).map(|_| self.big_endian().map(f64::from_be_bytes)).collect::<Option<_>>()?;
        // An empty point is stored as NaNs.
        Some(if position[0].is_nan() { Shape::List(Vec::new()) } else { Shape::Position(position) })
    }

    fn geometry(&mut self, nesting_left: usize) -> Option<Geometry> {
        let nesting_left = nesting_left.checked_sub(1)?;
        self.little_endian = self.big_endian()? == [1];
        let header = u32::from_be_bytes(self.big_endian()?);
        // PostGIS marks dimensions with high bits, and ISO with thousands.
        let (code, thousands) = ((header & 0xffff) % 1000, (header & 0xffff) / 1000);
        let has_z = header & (1 << 31) != 0 || thousands & 1 != 0;
        let has_m = header & (1 << 30) != 0 || thousands & 2 != 0;
        if header & (1 << 29) != 0 {
            let _srid: [u8; 4] = self.big_endian()?;
        }
        let kind = KINDS.get(code.checked_sub(1)? as usize)?;
        let shape = match code {
            1..=3 => self.positions(code - 1, 2 + usize::from(has_z) + usize::from(has_m))?,
            4..=6 => Shape::List(self.list(|reader| Some(reader.geometry(nesting_left)?.shape))?),
            _ => Shape::Collection(self.list(|reader| reader.geometry(nesting_left))?),
        };
        Some(Geometry { kind, has_z, has_m, shape })
    }
}

fn join<T>(items: &[T], separator: &str, write: impl Fn(&T) -> String) -> String {
    items.iter().map(write).collect::<Vec<_>>().join(separator)
}

impl Geometry {
    /// NULL unless this is a point.
    pub fn coordinate(&self, axis: usize) -> Value<'static> {
        match &self.shape {
            Shape::Position(position) => scalar::real(position[axis]),
            _ => Value::Null,
        }
    }

    pub fn wkt(&self) -> String {
        let dimensions = match (self.has_z, self.has_m) {
            (false, false) => "",
            (true, false) => " Z ",
            (false, true) => " M ",
            (true, true) => " ZM ",
        };
        let head = self.kind.to_uppercase() + dimensions;
        match (&self.shape, self.shape.wkt()) {
            (Shape::Position(_), position) => format!("{head}({position})"),
            (_, body) if body == "()" => format!("{} EMPTY", head.trim_end()),
            (_, body) => head + &body,
        }
    }

    pub fn geojson(&self) -> String {
        let member = if matches!(self.shape, Shape::Collection(_)) { "geometries" } else { "coordinates" };
        format!(
            r#"{{"type":"{}","{member}":{}}}"#,
            self.kind,
            self.shape.geojson(2 + usize::from(self.has_z))
        )
    }
}

impl Shape {
    fn wkt(&self) -> String {
        match self {
            Self::Position(position) => join(position, " ", |real| text::of(Value::Real(*real)).into_owned()),
            Self::List(shapes) => format!("({})", join(shapes, ",", Self::wkt)),
            Self::Collection(members) => format!("({})", join(members, ",", Geometry::wkt)),
        }
    }

    fn geojson(&self, dimensions: usize) -> String {
        let number = |real: &f64| {
            let mut json = String::new();
            push_value(&mut json, &Value::Real(*real));
            json
        };
        let inner = match self {
            Self::Position(position) => join(&position[..dimensions.min(position.len())], ",", number),
            Self::List(shapes) => join(shapes, ",", |shape| shape.geojson(dimensions)),
            Self::Collection(members) => join(members, ",", Geometry::geojson),
        };
        format!("[{inner}]")
    }
}
