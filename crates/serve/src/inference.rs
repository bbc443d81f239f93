//! The Open Inference Protocol over HTTP, which KServe and Triton clients speak, with Triton's
//! extension for binary tensors.

use std::collections::BTreeSet;

use rotamax_base::{Error, Result};
use rotamax_features::Catalogue;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Map, Value, json, value::RawValue};

use crate::{
    budget::Reservation,
    limits::RowInBranch,
    predict::{Answer, check_row_bytes, check_rows},
    refusal::Refusal,
    served::{Model, Predictions, Wanted},
    tensor::{Datatype, Elements},
};

/// The header that gives the length of the JSON, when binary data follows it.
pub(crate) const JSON_LENGTH_HEADER: &str = "inference-header-content-length";

/// The input that holds whole rows. Inputs with other names are columns.
const ROWS_INPUT: &str = "rows";
const MOST_INPUTS: usize = 4096;
/// The most numbers in a row of a dense matrix.
const MOST_COLUMNS: usize = 1 << 16;

/// The body of an inference request.
///
/// Unknown names are refused here and in every part of a request, because a misspelt one would
/// silently change the answer. The ignored fields are those that the protocol's usual clients add,
/// and that have no bearing on the answer.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Request<'a> {
    id: Option<String>,
    #[serde(rename = "model_name")]
    _model_name: Option<IgnoredAny>,
    parameters: Option<RequestParameters>,
    #[serde(borrow)]
    inputs: Vec<Input<'a>>,
    outputs: Option<Vec<RequestedOutput>>,
    #[serde(skip)]
    binary: &'a [u8],
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RequestParameters {
    top: Option<u32>,
    min_probability: Option<f64>,
    label_separator: Option<String>,
    // It saves writing and parsing the answers as JSON. It is off because the protocol says so, and
    // not every client reads binary tensors. Turn it on for large batches. Its gain was not
    // measured, and no journal entry covers it.
    binary_data_output: Option<bool>,
    #[serde(rename = "content_type")]
    _content_type: Option<IgnoredAny>,
    #[serde(rename = "headers")]
    _headers: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Input<'a> {
    name: String,
    shape: Vec<usize>,
    datatype: Datatype,
    parameters: Option<InputParameters>,
    #[serde(borrow)]
    data: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InputParameters {
    binary_data_size: Option<usize>,
    #[serde(rename = "content_type")]
    _content_type: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RequestedOutput {
    name: Output,
    parameters: Option<OutputParameters>,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct OutputParameters {
    // Off by default. It is `RequestParameters::binary_data_output` for one output; see there.
    binary_data: Option<bool>,
    /// Triton's way to ask for the best classes. It is refused, since `top` does that here.
    classification: Option<u32>,
    #[serde(rename = "content_type")]
    _content_type: Option<IgnoredAny>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Output {
    Labels,
    Probabilities,
}

/// Returns the answer to `GET /v2/models/NAME`.
pub(crate) fn model_metadata(name: &str, model: &Model) -> Value {
    json!({
        "name": name,
        "versions": [model.identity().fingerprint],
        "platform": "rotamax",
        "inputs": inputs_of(model.scorer().catalogue(), model.limits.within_column.as_deref()),
        "outputs": [
            { "name": "labels", "datatype": "BYTES", "shape": [-1, -1] },
            { "name": "probabilities", "datatype": "FP32", "shape": [-1, -1] },
        ],
    })
}

/// Returns the inputs that the model takes: columns if it was trained on a table, and otherwise whole
/// rows.
fn inputs_of(catalogue: &Catalogue, within_column: Option<&str>) -> Vec<Value> {
    let input = |name, datatype| json!({ "name": name, "datatype": datatype, "shape": [-1] });
    if !catalogue.has_named_columns() {
        return vec![input(ROWS_INPUT, "BYTES")];
    }
    let is_number = |name| catalogue.options().number_columns.iter().any(|column| column == name);
    let columns = BTreeSet::from_iter(catalogue.input_columns().chain(within_column)).into_iter();
    let describe = |name| match catalogue.vector_columns().find(|(column, _)| *column == name) {
        Some((_, features)) => {
            json!({ "name": name, "datatype": "FP32", "shape": [-1, features.len() - 1] })
        }
        None => input(name, if is_number(name) { "FP64" } else { "BYTES" }),
    };
    columns.map(describe).collect()
}

impl<'a> Request<'a> {
    /// Parses a body and checks its shapes. `json_bytes` is the value of [`JSON_LENGTH_HEADER`], if
    /// it was sent.
    pub fn parse(body: &'a [u8], json_bytes: Option<usize>) -> Result<Self, Refusal> {
        let (json, binary) = body
            .split_at_checked(json_bytes.unwrap_or(body.len()))
            .ok_or_else(|| Refusal::bad_request("the body is shorter than its JSON should be"))?;
        let request = Self { binary, ..serde_json::from_slice(json)? };
        if !(1..=MOST_INPUTS).contains(&request.inputs.len()) {
            return Err(Refusal::bad_request(format!("give from 1 to {MOST_INPUTS} inputs")));
        }
        let rows = request.inputs[0].shape.first().copied();
        for (place, input) in request.inputs.iter().enumerate() {
            let is_matrix = request.is_whole_rows() && input.datatype != Datatype::Bytes;
            let fits = match input.shape[..] {
                [_, columns] if input.datatype != Datatype::Bytes => {
                    (1..=MOST_COLUMNS).contains(&columns)
                }
                [_] | [_, 1] => !is_matrix,
                _ => false,
            };
            let problem = if !fits {
                "has the wrong shape: give [ROWS] or [ROWS, 1], or [ROWS, FEATURES] for a matrix or a vector"
            } else if input.shape.first().copied() != rows {
                "has a different number of rows from the first"
            } else if request.inputs[..place].iter().any(|other| other.name == input.name) {
                "is given twice"
            } else {
                continue;
            };
            return Err(Refusal::bad_request(format!("the input `{}` {problem}", input.name)));
        }
        check_rows(request.rows()).map(|()| request)
    }

    pub fn rows(&self) -> usize {
        self.inputs[0].shape[0]
    }

    pub fn wanted(&self) -> Wanted<'_> {
        let parameters = self.parameters.as_ref();
        Wanted {
            top: parameters.and_then(|it| it.top).unwrap_or(1),
            min_probability: parameters.and_then(|it| it.min_probability),
            label_separator: parameters.and_then(|it| it.label_separator.as_deref()),
        }
    }

    fn is_whole_rows(&self) -> bool {
        matches!(&self.inputs[..], [only] if only.name == ROWS_INPUT)
    }

    pub fn answer(
        &self,
        name: &str,
        model: &Model,
        memory: &mut Reservation,
    ) -> Result<Answer, Refusal> {
        let (outputs, tensors) = (self.outputs()?, self.tensors(memory)?);
        let encode = |row| self.encode(model, &tensors, row);
        let predictions = model.predict(self.rows(), encode, self.wanted(), memory)?;

        let identity = model.identity();
        let mut head = json!({
            "model_name": name,
            "model_version": identity.fingerprint,
            "parameters": identity,
        });
        if let Some(id) = &self.id {
            head["id"] = id.as_str().into();
        }
        // The data is written by hand, because a `Value` for each element would be many times larger.
        let (mut bytes, mut binary) = (serde_json::to_vec(&head)?, Vec::new());
        bytes.pop();
        bytes.extend(br#","outputs":["#);
        for (place, &(output, is_binary)) in outputs.iter().enumerate() {
            let (name, datatype) = match output {
                Output::Labels => ("labels", "BYTES"),
                Output::Probabilities => ("probabilities", "FP32"),
            };
            let shape = [self.rows(), predictions.top];
            let mut tensor = json!({ "name": name, "datatype": datatype, "shape": shape });
            bytes.extend((place > 0).then_some(b','));
            if is_binary {
                let before = binary.len();
                write_binary(output, &predictions, &mut binary);
                tensor["parameters"] = json!({ "binary_data_size": binary.len() - before });
                serde_json::to_writer(&mut bytes, &tensor)?;
            } else {
                serde_json::to_writer(&mut bytes, &tensor)?;
                bytes.pop();
                bytes.extend(br#","data":["#);
                write_json(output, &predictions, &mut bytes)?;
                bytes.extend(b"]}");
            }
        }
        bytes.extend(b"]}");
        let json_bytes = outputs.iter().any(|&(_, is_binary)| is_binary).then_some(bytes.len());
        bytes.append(&mut binary);
        Ok(Answer { rows: self.rows(), unseen: predictions.unseen, bytes, json_bytes })
    }

    /// Returns each output that is wanted, and whether it is wanted as binary data.
    fn outputs(&self) -> Result<Vec<(Output, bool)>, Refusal> {
        let all_binary =
            self.parameters.as_ref().and_then(|it| it.binary_data_output).unwrap_or(false);
        let Some(requested @ [_, ..]) = self.outputs.as_deref() else {
            return Ok(vec![(Output::Labels, all_binary), (Output::Probabilities, all_binary)]);
        };
        let mut outputs = Vec::new();
        for RequestedOutput { name, parameters } in requested {
            let parameters = parameters.unwrap_or_default();
            if parameters.classification.is_some_and(|classes| classes > 0) {
                return Err(Refusal::bad_request("use the parameter `top`, not `classification`"));
            }
            if outputs.iter().any(|(other, _)| other == name) {
                return Err(Refusal::bad_request("an output is asked for twice"));
            }
            outputs.push((*name, parameters.binary_data.unwrap_or(all_binary)));
        }
        Ok(outputs)
    }

    fn tensors(&self, memory: &mut Reservation) -> Result<Vec<Elements<'a>>, Refusal> {
        let mut binary = self.binary;
        let mut read = |input: &Input<'a>| {
            let count = input.shape.iter().product();
            match (input.data, input.parameters.as_ref().and_then(|it| it.binary_data_size)) {
                (Some(data), None) => Elements::from_json(data, count, memory),
                (None, Some(size)) if size <= binary.len() => {
                    let bytes;
                    (bytes, binary) = binary.split_at(size);
                    Elements::from_binary(input.datatype, bytes, count)
                }
                _ => Err(Refusal::bad_request(format!(
                    "the input `{}` must have either JSON data or binary data",
                    input.name
                ))),
            }
        };
        let tensors = self.inputs.iter().map(&mut read).collect::<Result<_, _>>()?;
        match binary {
            [] => Ok(tensors),
            _ => Err(Refusal::bad_request("the body has binary data that no input claims")),
        }
    }

    fn encode(&self, model: &Model, tensors: &[Elements], row: usize) -> Result<RowInBranch> {
        let (catalogue, first) = (model.scorer().catalogue(), &self.inputs[0]);
        let is_bytes = first.datatype == Datatype::Bytes;
        if self.is_whole_rows() && is_bytes && !catalogue.input_columns().eq([ROWS_INPUT]) {
            let parse = if catalogue.is_text() { Elements::cells } else { Elements::get };
            return model.limits.encode(parse(&tensors[0], row)?, catalogue);
        }
        if self.is_whole_rows() && !is_bytes {
            if let Some(column) = &model.limits.within_column {
                return Err(Error::bad_input(format!("a matrix has no `{column}`; give objects")));
            }
            let columns = first.shape[1];
            let number = |column: usize| {
                let number = tensors[0].get(row * columns + column)?.as_f64().map(|it| it as f32);
                number.ok_or_else(|| Error::bad_input(format!("column {column} is not a number")))
            };
            let values = (0..columns).map(number).collect::<Result<Vec<_>>>()?;
            return Ok((catalogue.encode_dense(&values)?, String::new()));
        }
        let (mut object, mut text_bytes) = (Map::new(), 0);
        for (input, tensor) in self.inputs.iter().zip(tensors) {
            let is_vector = catalogue.vector_columns().any(|(name, _)| name == input.name);
            match input.shape[..] {
                [_, length] if is_vector && input.datatype != Datatype::Bytes => {
                    text_bytes += length * size_of::<Value>();
                    check_row_bytes(text_bytes)?;
                    let numbers = (0..length).map(|place| tensor.get(row * length + place));
                    let numbers: Vec<Value> = numbers.collect::<Result<_>>()?;
                    // NaN is read as null, and a vector of nothing else is a missing one.
                    let vector = Some(numbers).filter(|it| !it.iter().all(Value::is_null));
                    object.insert(input.name.clone(), vector.into());
                    continue;
                }
                [_, length] if length > 1 => {
                    return Err(Error::bad_input(format!(
                        "the input `{}` has the wrong shape: give [ROWS] or [ROWS, 1]",
                        input.name
                    )));
                }
                _ => {}
            }
            let value = if catalogue.is_text() {
                tensor.cell(row, input.datatype)
            } else {
                tensor.get(row)
            }?;
            if value.is_array() || value.is_object() {
                return Err(Error::bad_input(format!("`{}` is not a single value", input.name)));
            }
            text_bytes += input.name.len() + value.as_str().map_or(0, str::len);
            check_row_bytes(text_bytes)?;
            object.insert(input.name.clone(), value);
        }
        model.limits.encode(Value::Object(object), catalogue)
    }
}

/// Returns the elements of both outputs. A tensor has no nulls, so an absent label is an empty
/// string, and an absent probability is zero.
fn elements<'a>(predictions: &Predictions<'a>) -> impl Iterator<Item = (&'a str, f32)> {
    predictions.best.iter().map(|best| {
        best.map_or(("", 0.0), |it| (it.label.unwrap_or_default(), it.probability as f32))
    })
}

fn write_json(
    output: Output,
    predictions: &Predictions,
    bytes: &mut Vec<u8>,
) -> Result<(), Refusal> {
    for (place, (label, probability)) in elements(predictions).enumerate() {
        bytes.extend((place > 0).then_some(b','));
        match output {
            Output::Labels => serde_json::to_writer(&mut *bytes, label)?,
            Output::Probabilities => serde_json::to_writer(&mut *bytes, &probability)?,
        }
    }
    Ok(())
}

fn write_binary(output: Output, predictions: &Predictions, bytes: &mut Vec<u8>) {
    for (label, probability) in elements(predictions) {
        match output {
            Output::Labels => {
                bytes.extend((label.len() as u32).to_le_bytes());
                bytes.extend(label.as_bytes());
            }
            Output::Probabilities => bytes.extend(probability.to_le_bytes()),
        }
    }
}
