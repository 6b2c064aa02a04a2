package crankworks;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** JSON as nodes read and write it: integers are exact, and bytes are arrays of numbers. */
final class Json {
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          // Or a misspelled amount would be read as zero.
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .addModule(new SimpleModule().addSerializer(byte[].class, new BytesAsNumbers()))
          .build();

  private Json() {}

  /** Reads what a node has said. Anything else leaves the attempt unanswered. */
  static JsonNode parse(byte[] text) throws Setback {
    try {
      JsonNode members = MAPPER.readTree(text);
      if (members.isObject()) {
        return members;
      }
    } catch (IOException notJson) {
      // It is reported like JSON of the wrong kind.
    }
    String start = new String(text, 0, Math.min(text.length, 200), StandardCharsets.UTF_8);
    throw new Setback(Problem.unanswered("this is no answer of a node's: " + start));
  }

  static <T> T convert(JsonNode value, Class<T> type) {
    try {
      return MAPPER.treeToValue(value, type);
    } catch (JsonProcessingException error) {
      throw new IllegalArgumentException(error.getOriginalMessage(), error);
    }
  }

  private static final class BytesAsNumbers extends JsonSerializer<byte[]> {
    @Override
    public void serialize(byte[] bytes, JsonGenerator out, SerializerProvider provider)
        throws IOException {
      out.writeStartArray();
      for (byte each : bytes) {
        out.writeNumber(Byte.toUnsignedInt(each));
      }
      out.writeEndArray();
    }
  }
}
